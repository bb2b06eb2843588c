# The TypeScript client never got a slow receipt

- **Found by** a model's reading.
- **How it showed.** A receipt that a mock validator sent in parts over more than 15 s timed out at every attempt. A version 2 receipt with hundreds of archived handoffs takes that long.
- **Cause.** One limit covered a whole response, although a validator sends this one while it reads its archive.
- **Fix.** As in the Go client, the limit covers a receipt's header, and each later wait may take 30 s.
- **Cost.** A validator that stalls inside a receipt is left after 30 s, not 15 s.
- **Test.** "a receipt that arrives in chunks may take longer than one attempt".
