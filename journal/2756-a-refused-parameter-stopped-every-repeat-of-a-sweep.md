# A refused parameter stopped every repeat of a sweep

Found by an independent check of the clients.

**How it showed.** An interrupted sweep had one parameter at which the model's order was not b's. Each repetition was exit 2, and solved nothing more.

**Cause.** A refusal of the first submission is taken for one of the whole sweep. In a repetition, the first is the first without a file.

**Fix.** If the folder has a result of this very sweep, that refusal fails only its parameter.

**Test.** `test_a_refused_parameter_stops_no_repetition`, seen to fail.

**Cost.** None.
