# wrong-810: `analyzer` failed a search if any of its fields was not text

**Fixed.** **Found by** a tester, a model, beside OpenSearch 3.5.

**How it showed.** `?q=Oak&analyzer=standard` got a 400 in an index with a keyword or a number, and so did a `multi_match` of a title and a code.

**Cause.** The option was refused for such a field, also where only `*` had chosen it. OpenSearch cuts the text into words, and seeks each as a value.

**Fix.** Such a field stays in its `Match`, with `WordValues` that tell what each word stands for there. So operators, synonyms and `cross_fields` go through the code that text uses.

**Wrong guesses.** Ignoring the option for a number would miss `5 7`, which OpenSearch takes as two values. A synonym of several words is no phrase in a keyword, but needs each word. A boolean is blended with the texts.

**Still refused by name.** A `cross_fields` of both text and other fields, with a named analyser that gives a synonym of several words, unless `auto_generate_synonyms_phrase_query` is false. And synonyms before an analysed prefix in a keyword.

**Test.** The requests to `tagged` in `typing.txt`.

**Cost.** Each indexer parses such a search again.
