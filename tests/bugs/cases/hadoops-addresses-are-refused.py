"""Spark names S3 by `s3a://`. Right: that is another name of the same objects, also to the guard
against writing into an input."""

from bed import isolate, right
from buckets_bed import Store
from clouds_bed import use_everything

isolate()
Store()
use_everything("s3://shop/week", "s3a://shop/week")
right("all worked")
