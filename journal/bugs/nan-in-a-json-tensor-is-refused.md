# A NaN in a JSON tensor was refused

**How it showed.** A NaN that Triton's client sent in a JSON tensor got status 400, though the binary form was answered.

**Cause.** That client writes a bare `NaN`, which is not JSON.

**Fix.** The server rewrites it as null before it parses a request, with the function that JSON Lines uses. That holds for
`/predict` too.

**Test.** `test_every_interface_gives_a_row_the_same_answer`.

**Cost.** Each request's JSON is searched once more, and one that has `NaN` is copied.

**Found by:** a tester.
