
**An attempt that was left out.** With a shorter lift the case passed, and one epoch rose from 87.4 to 94.2. Sound light rows lost up to
2.6 points. It needs a new recipe, and the whole suite had not been run on it.
