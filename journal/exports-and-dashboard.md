# Exports and the dashboard's state

## Exports

Only Guildhall could load an export. The classifier is mean pooling and a two-layer trunk over several tasks, which no
built-in transformers class computes.

| Option | Result |
| --- | --- |
| Only a PEFT adapter | Not chosen: it has no trunk, so it yields hidden states and no predictions. It is included as `adapter/`. |
| A built-in classification head | Not built: it would be another function than the trained one. |
| Merged weights with their own model class | Chosen. It costs `trust_remote_code=True` and a copy of the base model. |

With randomly perturbed weights and two texts, the largest difference from `Predictor`'s probabilities, merged or through PEFT, was
1e-7 for DistilBERT, 3e-7 for MPNet and 4e-8 for RoBERTa.

A `revision` with a string default would have entered every stored model's digest. It is `UNSET` in old specs, which msgspec
does not encode, and the digest omits it: it already covers the tokenizer's content and the frozen weights.

## The dashboard

The selection lived in form controls, and panels changed only after a whole refresh succeeded. Without a connection, one
member's figures therefore stayed under another's name. The URL is now the only copy of the selection. Each panel declares
the values that it depends on, is cleared when one changes, and discards a response for an earlier selection.

- **Standbys.** They have no listening port and wrote nothing, so nobody could observe one. Each orchestrator now advances an
  etcd key once per failure timeout. API servers watch its revision, which compares no clocks.
- **Expected share.** Balances omit the settlement limit, so the page uses the treasurer's preview, reduced to the member's own amount.
- **Firefox.** Playwright 1.66 starts Debian's Firefox ESR 153, but fails to create a context, because that build lacks
  `emulation.setMediaFeaturesOverride`. The test uses Marionette.
