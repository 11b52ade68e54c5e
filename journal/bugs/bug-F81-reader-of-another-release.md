# A reader of another release crashed the agent

**Found by.** The operator tester.

**Symptom.** The library of 585ef15 crashed the agent by reading a small file, and this library could not decode that agent's reply.

**Cause.** Two messages had gained required fields, and nothing caught a decoding error.

**Fix.** The fields have defaults. The greeting has a protocol version, and a reader sends only what its agent knows. A message that
cannot be decoded fails the run, with the reason.

**Test.** `integration/test_reader_protocol.py`.

Any tester, reviewer or developer that this file credits was a model.
