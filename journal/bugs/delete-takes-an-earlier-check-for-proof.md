# `delete` took an earlier check for its proof

**How it showed.** A model left the bucket while a slow check was reading its parent. A `delete` that began 5 s later succeeded on that
check, and the model was lost.

**Cause.** A proof served every inquiry that was open when its attempt ended.

**Fix.** It serves only those that were open when the attempt began, whatever their purpose. A command that has given up no longer leaves
its proof to the next one.

**Test.** The case of this name in `tests/bugs`, and those in `crates/leader/src/job/inquiries.rs`.

**Cost.** Whoever asks during a check waits for it and for one more.

**Found by:** a tester.
