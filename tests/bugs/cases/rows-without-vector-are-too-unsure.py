"""Each row has a text and an embedding of it, but one row in fifty lacks the embedding. Such rows
are answered as well as by the text alone, 68% right, but at a mean probability of 37%, so
`--min-probability` withholds nearly all of them. The encoder is fitted on other rows of WordNet.

Right: for rows without the vector, the mean stated probability is within 15 points of the share of
right answers."""

import numpy as np
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.pipeline import make_pipeline
from sklearn.svm import LinearSVC

from bed import bug, no_case, right
from learning_bed import answers, rows, train, wordnet

data = wordnet("definition")
encoder = make_pipeline(TfidfVectorizer(sublinear_tf=True), LinearSVC(C=0.3, random_state=0))
encoder.fit(data["text"][20_000:], data["label"][20_000:])
known, test = rows(data, slice(12_000)), rows(data, slice(12_000, 20_000))


def embedded(table, lacking):
    vectors = encoder.decision_function(table["text"])
    vectors[lacking] = np.nan
    return table | {"vector": vectors}


control = answers(train(known), test)
model = train(embedded(known, slice(None, None, 50)))
whole, lacking = (
    answers(model, embedded(test, slice(0))),
    answers(model, embedded(test, slice(None))),
)
if max(abs(control.too_sure_by), abs(whole.too_sure_by)) > 10:
    no_case(f"with the text alone, {control}. Of the rows with a vector, {whole}")
(bug if abs(lacking.too_sure_by) > 15 else right)(
    f"of the rows without a vector, {lacking}. In a model of the text alone, {control}"
)
