"""Data, models, a state and answers are at `gs://` addresses. The store is a mock of Google's XML
API, whose conditions name an object's generation. Right: all that works in S3 works there."""

import itertools
import os

from bed import isolate, right
from buckets_bed import Store, error
from clouds_bed import use_everything

isolate()
store, generations, numbers = Store(), {}, itertools.count(2)
os.environ.update(GOOGLE_BASE_URL=os.environ["AWS_ENDPOINT_URL"], GOOGLE_BEARER_TOKEN="dummy")


def as_google(request):
    if request.headers["Authorization"] != "Bearer dummy":
        return error(403, "AccessDenied")
    if source := request.headers["x-goog-copy-source"]:
        request.headers["x-amz-copy-source"] = source
    with store.lock:
        before = store.objects.get(request.key)
        wanted = request.headers["x-goog-if-generation-match"]
        if wanted and int(wanted) != (generations[request.key] if before else 0):
            return error(412, "PreconditionFailed")
        status, body, headers = request.apply()
        if store.objects.get(request.key) is not before:
            generations[request.key] = next(numbers)
        return status, body, headers | {"x-goog-generation": generations.get(request.key, 0)}


store.fault = as_google
use_everything("gs://shop/week", "gs://shop/week")
right("all worked")
