"""The shell has SERVICE_ACCOUNT=NAME@PROJECT.iam.gserviceaccount.com, as Google's own guides export
it. The manual names only GOOGLE_APPLICATION_CREDENTIALS and the machine's account. Right: `gs://`
works whatever that unrelated variable says."""

import os

from bed import ask, attempt, bug, isolate, right, synth
from google_bed import Google

isolate()
store = Google()
store.put_folder(synth(), "week")
store.write_key("january")
words = "train", "gs://shop/week", "--no-save", "--threads", 1, "--epochs", 1
ask(*words)
call = attempt(*words, env=os.environ | {"SERVICE_ACCOUNT": "trainer@shop.iam.gserviceaccount.com"})
bug(f"train ends with {call.status}: {call.said}") if call.status else right(
    "the variable was ignored"
)
