# A test waited in vain for an answer to be withheld

**Fixed in part.** It is K88. `a_principal_has_only_so_many_bytes_of_answers_unread` has failed twice in full runs, at loads of 400 and of about 90.

It needs over 500 of its 1,200 reads to be answered, and a busy kernel may refuse more. It now opens a further stream for each ten seconds that it waits, and demands the same of all of them.
That refusals were the cause is still a guess, since neither run kept its answers.
