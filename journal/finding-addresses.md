# Finding an address in every form

**Part.** Rebuilding.

**Subject.** How `--ip` reads addresses, and what `--and` and `--not` mean.

**Status.** Stands.

## The problem, and how we knew

An investigator usually has an address or a network. As text, a network had to be listed address by address, so one of IPv6 or wider than `/16` was refused.
And a log may spell one IPv6 address in thousands of ways.

## The options

| | µs a line | Why |
|---|---|---|
| More spellings of each address, as patterns | 0.6 to 0.7 | No list covers IPv6 or a wide network. |
| **Read each address in the entry, and compare numbers** | 2.0 to 2.6 | It costs the same for any network. |

These are the matcher alone, on 200,000 lines of real logs with no hit, and each is the best of at least five runs on a crowded machine. To prove a line costs about 3 µs more.

## Choices

- **Where a text has two readings, both count.** `src:2001:db8::1` begins with the hexadecimal digit `c`, and `2001:db8::1:443` may end in a port. A needless hit is seen, and a missed one is not.
- **We first took only the first or the last four numbers of a row,** to spare needless hits, and only two beginnings and three ends of an IPv6 address. An independent tester then wrote eight lines in which `-w -e` found an address
  and `--ip` did not, such as `grep -n`'s `access.log:17:2001:db8::1`. Now every four in a row count, and every stretch between colons. That is less code, and a fuzzer holds it against `-w -e`. Only a date with dashes is passed over.
- **A decimal number counts only as the host of a URL.** Any Unix time is an address too, and today's are all in one `/8`.
- **`--not` drops exactly what `-e` would find,** in any decoding. To look only at the sealed bytes would be safer against a wrong decoding, but the same text would then mean two things.
- **The index refuses `--ip`.** It has an address only as the words in which it was written. `--and` and `--not` only take hits away, so it serves those.
