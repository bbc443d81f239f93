# `cluster up` overwrote a renewed key

**How it showed.** The first admin renewed their certificate, and moved the new file into the cluster's folder. The next
`cluster up` wrote the replaced certificate over the only copy of the new key.

**Cause.** It wrote the connection file afresh each time, to list the present nodes.

**Fix.** It keeps the file's certificate and key if they are for the present credentials, and rewrites only the nodes.

**Test.** `test_cluster_up_keeps_a_renewed_key`.

**Cost.** After a backup from before the renewal is restored, the kept certificate is not the registered one, and the admin
must be added again with `--as-operator`.

**Found by:** a tester of the operator's tools.
