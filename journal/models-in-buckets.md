# Models in buckets

## The problem

A model that is only on a machine's disk goes with that machine. Addresses were refused as outputs and as models. On a
disk, a model is replaced by exchanging two folders. A bucket has no rename, and only one object changes atomically.

## The options

They were judged by what can go wrong, and none was timed.

| Layout | Why not, or why |
|---|---|
| The plain files, with the checksums last | A writer that is killed has destroyed the old model, and two writers mix their files. |
| One object, as a tar file | Atomic, and nothing to collect. But no other tool can read a manifest or a label without unpacking it. |
| Subfolders and a pointer, with old ones collected by age | It needs a clock, and a writer that pauses for longer points at files that are gone. |
| **Numbered subfolders, and a pointer that is written on a condition** | Chosen. |

A writer reads the pointer, uploads under the next number, and replaces the pointer only if it is unchanged. So once `n`
is current, no lower number can become current, and removing them needs no clock. The loser of a race uploads again.
Subfolders with the winner's own number are left to their writers, or to the next commit. That keeps two writers safe
even on a store that ignores the condition, unless one is overtaken twice between its last look and its write.

The condition also covers a repeated request. Without it, a write of the pointer whose answer was lost could be applied
again after another writer had removed the files that it names.

The model is made in `$TMPDIR` by the same code as any other, and then uploaded, two parts of 8 MiB at a time. Streaming
would save that disk, but class blocks arrive in any order. A reader fetches only the files that it uses, into files
without names, so scoring never downloads the normalizers and a killed reader leaves nothing.

A store is tried before the work by beginning a multipart upload and abandoning it. A trial object would need the right
to delete, and would show in listings.

## What went wrong

- SeaweedFS answers `HEAD` on a folder with a blank, which the client took for a faulty answer and repeated ten times. A
  test of a dozen commands took 24 s. The question "file or folder?" now takes a blank to mean no file.
- A checkpoint's folder in `$TMPDIR` was named by the address alone. Two runs of the tests, on two stores, locked each
  other out. The name now includes the endpoint.
- A folder that is uploaded over a model with a pointer would have been ignored in silence. Such an address is refused.

## What testers found

A second `aws s3 sync` answered with the first model, because it skips an object of unchanged size, and the pointer always had 78 bytes. Each
generation's pointer is now padded to another size. A download on top of a plain model was ignored, and is now refused, as is an output inside a generation.
