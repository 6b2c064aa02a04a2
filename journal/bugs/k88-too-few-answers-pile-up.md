# A test waited in vain for an answer to be withheld

**Fixed in part.** It is K88. `a_principal_has_only_so_many_bytes_of_answers_unread` has failed twice in full runs, at loads of 400 and of about 90.

It needs over 500 of its 1,200 reads to be answered, and a busy kernel may refuse more. The sockets may also take further answers after the last read was refused, which makes room again. It now opens a further stream for each ten seconds that it waits, and demands the same of all of them.
Which of the two it was is not known, since neither run kept its answers.
