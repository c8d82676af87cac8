# Bug 63: the room's API stored one name over another, a range as the whole, or nothing

**Fixed.** `M%FCller.txt` and `M%F6ller.txt` were one name. A PUT with `Content-Range` replaced the document by that range, and one with no length by 0 bytes. All gave 200.

**Cause.** The query was decoded lossily, and a PUT looked at no header.

**Fix.** These give 400, and so do their relatives: a parameter that the route does not have (`name=Smith&Sons.txt` deleted `Smith`), an encoded body, a form, and an `If-`
header on a write.

**Test.** `a_request_that_would_be_taken_for_another_is_refused`, which failed without the fix. The first case now says "each was refused or stored as it was meant".

**Cost.** A program that sends stray parameters to `/v1/document` must drop them.

**Tried again.** A review made within the project, apart from the code, reran the first case, and read what becomes of repeated parameters, a body that is cut short, and names in JSON. That
held. A `+` in a query still stands for a space, as in any form.
