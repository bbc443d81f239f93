# A scoring job hid its answers behind an object

**How it showed.** `predict --shared --out X`, where X was last week's file in a bucket, ended with 0. X still gave last week's answers.

**Found by:** a tester of Google's store, on a mock.

**The cause.** A bucket can have both `X` and `X/`, and readers take the object. Only a model's folder looked for one.

**The fix.** `Location::make_folder` refuses an address that is an object, and a folder of answers is made through it.

**The test.** The script of this name.

**The cost.** One request for each folder.
