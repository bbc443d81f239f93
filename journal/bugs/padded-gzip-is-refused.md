# A gzip file with zeros at its end was refused

**How it showed.** The error said that the data was cut short or damaged, although `gzip -d` reads such a file.

**Cause.** The library took the zeros for the header of a further member.

**Fix.** Zeros from the end of a member to the end of the file are ignored. If anything follows them, the file is still
refused, because they may have taken the place of rows.

**Test.** `zeros_may_follow_the_last_member_of_a_gzip_file_and_no_other`.

**Cost.** A file whose last members have all been overwritten with zeros now reads as a shorter file, as it does in
`gzip -d`. Nothing in the format tells the two cases apart.

**Found by:** a tester of the clients and connectors.
