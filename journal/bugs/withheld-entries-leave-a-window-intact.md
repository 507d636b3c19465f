# Entries that a dated grant withheld left their window `intact` or `absent`

Fixed.

**Found by** an independent tester.

**How it showed.** A host logged with its clock an hour ahead, and then with a right one. A grant began between the two. A window inside that grant, which had the first line's claimed time, was `intact` without it, or `absent` if the host was retired. A full grant returned the line.

**Cause.** A hole counted only if the next thing that opened claimed a time in the window. So a later, earlier time took away the doubt that the hole's own signed headers raise. Entries that servers had lost or spoiled were passed over in the same way.

**Fix.** A hole also lies in the window if one of its headers has entries there. Both verifiers do so.

**Test.** The case "withheld entries claim a time after the retirement" of `TestTheVectorsOfAbsence`.
