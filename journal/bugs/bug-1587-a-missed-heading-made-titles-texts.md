# Bug 1587: `import` misses a joined table's heading, and stores its titles as texts

**Open.** A review of the clients, made within the project, found it. The case `1587-…` shows it.

**Cause.** A heading must be a line of its own, with known titles for a name and a text. It is none if the file before it lacks its last line break, or if it calls its text `opinion`. The old heading then stays in force.

**What was tried.** Two more kinds of line put the columns in doubt: a bad row that ends in other titles than its table's, and a line with two known titles and no value.
That passed the case, but the second rule also refused sound rows below a glued heading that had not changed. It should apply only to a line with as many cells as a row.
