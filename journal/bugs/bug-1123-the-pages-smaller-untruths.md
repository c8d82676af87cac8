# Bug 1123: the page's smaller untruths

**Partly fixed.** Found by reviews of filing and of reading in the page, made within the project.

| What happened | Cause | Now | Test in `testing/browser/` |
| --- | --- | --- | --- |
| Add or delete counted documents that it hid | It left everybody's out after counting and paging | The search leaves them out, and a hint says that some match | `filing` |
| A change that was sent again was refused as a colleague's | Only an addition was compared with what the name held | So is any refused replacement or correction | `colleagues` |
| Files that failed offline were dropped by a reload, without a word | Only changes on their way counted | Those that wait to be sent again count too | `colleagues` |
| A former member read that the library does not let her in | One notice served for both | The notice and a banner name the collection | `filing`, for the notice |
| `open --help` listed `--collection`, which it refuses | The option is global | One list decides both the help and the refusal | `filing` |
| A link into a collection that was not chosen opened without its title | Only the chosen one's list was open | That list is opened after the retrieval, whose leaving would otherwise show its size | `filing` |
| In a large library, Enter did nothing just after loading | The field was there before anything listened to it | Enter is noted from the start | `large` |

**Still open,** all in reading:

- A search of the text opens a document at `ICE` within "officer", or marks only its longest word.
- A case is not found by the name of another that it decides too.
- Back loses the words of Find, and no citation is a link in a text's Original layout.
- A bad year shows its advice above an unfiltered list, and two buttons are small on a phone.
