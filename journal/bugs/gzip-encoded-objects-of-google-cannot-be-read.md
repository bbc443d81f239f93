# Objects that Google stores with gzip's encoding could not be read

**How it showed.** After `gcloud storage cp -Z`, `train` said that the file had changed, and `submit --shared` never returned.

**Found by:** a tester of Google's store, on a mock.

**The cause.** Google unpacks such an object and ignores ranges, unless the request accepts gzip.

**The fix.** Reads from Google accept it. The stored bytes are then unpacked as any gzip file's are.

**The test.** The script of this name.

**The cost.** None. A model whose own files were uploaded in that way still fails its checksums.
