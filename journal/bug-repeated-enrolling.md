# Repeating the steps that enroll hosts can leave new ones out

Open.

**How it shows.** A second `keygen` prints nothing, which empties the host's request, and `enroll` then leaves that host out and exits with 0. A revoked host's old request makes `enroll` refuse all others too.

**Cause.** `keygen` refuses a folder that has keys, and `Authority.Enroll` takes all requests or none.

**What is left to try.** No fix has been built yet. `keygen` should print the stored request again. `enroll` should take the good requests, name the others, and exit with 3. `TestOneBadRequestEnrollsNone` asserts the present rule.

**Test.** `TestAHostThatRanKeygenTwiceIsEnrolled` and `TestARevokedHostsOldRequestKeepsNoOtherFromBeingEnrolled`. Expected to fail.
