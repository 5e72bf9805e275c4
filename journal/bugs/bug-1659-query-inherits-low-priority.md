# Bug 1659: a query can inherit a question's low priority

**Open.** A query that is put while an equal question is kept gets the question's low priority, until its zone next fails over. Put it after the question has expired.

Found by a review of the documents and the journal. [questions](../questions.md) has what is known of it.

**Test.** It has no marked test yet.
