# s3-reads-the-wrong-rows

**How it showed.** `s3://b/w/` trained on an object called `w`, and not on those under it. An object that was replaced while
it was read gave a mixed model if the store ignored `If-Match`. Valid data was refused in four cases: a folder with an
empty marker `w`, an empty object named by itself, and a large `.svm` object that had carriage returns or was compressed.

**The cause.** The final slash was dropped, and any object of that name hid the folder. The ETag of an answer was never
looked at. An object was cut into pieces on the evidence of its name alone.

**The fix.** A final slash means a folder, and so does an empty object with others under it. Every answer must have the
ETag and the size of the object that was opened. The start of a `.svm` object is read when it is listed.

**The test.** `objects_give_the_same_data_as_files`, and
`an_answer_of_another_version_is_refused_although_the_store_ignores_if_match`.

**The cost.** Listing takes two more requests for each `.svm` object, as it already did for other text.

**Found by:** a tester of the clients and connectors.
