# Bug 2241: repeated look-ups swamped a slow name server

**Fixed.** Found by a review of the fix of [bug 2180](bug-2180-a-name-server-came-back-during-a-read.md), made within the project, which caused it. A sound name server took 22 ms for each question, in turn.
The first read without a relay worked, and the next seven were told that only 3 of 40 servers are available.

**Cause.** A few cached names came at once, so the others looked lost, and were asked for again. The name server got 450 questions for 80, and that backlog starved the next command.

**Fix.** A look-up is repeated only after 200 ms in which no first look-up has found a name.

**Cost.** While other names keep coming, a lost question waits for the system's 5 s.

**What is left.** If every answer takes 1.2 s, a read asked 470 questions for 80 before this fix, and by reading still does. A name server that allows 1,000 a minute then refused the third read.

**Tests.** `a_question_is_not_asked_again_while_others_are_being_answered`, and the case 2241, which is run by hand.
