# A search by reference showed a batch's other credits under that reference

**Found by** a model tester of open leads.

**Symptom.** One batch paid 900.00 for INV-1 and 0.01 for INV-2. The search for INV-2 printed both credits, and only that reference.

**Cause.** The text showed the record's reference, which for a batch is the one that was searched.

**Fix.** Each credit and hold of a batch has its own reference on its line, and the heading has none.

**Cost.** The text of a batch changes. JSON does not.

**Test.** `each_credit_of_a_batch_is_shown_with_its_own_reference`.
