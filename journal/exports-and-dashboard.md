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

## The design in release 0.5.0

### Export and predict

An export is a directory with `model.toml` and `weights.safetensors`. The latter holds the trainable
parameters under their `state_dict` names. Using an export needs the factory and any pretrained model, but no
cluster. It imports the factory that `model.toml` names, so use only exports from a source that you trust.

`evaluate` prints each task's [metric](../docs/models.md#task-kinds). `predict` prints labels, entities, a score, an embedding, or the five most probable tokens at each mask or after the text.
Separate a pair's texts with a tab, or pass `--text-pair`, which also gives an embedding's `similarity`. In Python, use `guildhall.models.prediction.Predictor(directory).predict_text(text, task)`, or `classify_text` for one label.

The export of a Hugging Face model also loads without Guildhall. `trust_remote_code` runs its `modeling_guildhall.py`,
which defines the classifier. Guildhall splits a text beyond `sequence_length` and averages the parts; transformers does not.

```python
from peft import AutoPeftModelForFeatureExtraction
from transformers import AutoModelForSequenceClassification, AutoTokenizer, pipeline

tokenizer = AutoTokenizer.from_pretrained("trained-model", trust_remote_code=True)
model = AutoModelForSequenceClassification.from_pretrained(
    "trained-model", task_name="support-intent", trust_remote_code=True
)
print(pipeline("text-classification", model, tokenizer=tokenizer)("Where is my parcel?"))

### Dashboard

Open an API server's URL in a browser and paste a token. The browser warns about the certificate until you import the CA file.
The page shows the loss, cluster health, profiles, entries and settlements. A member sees only its own figures, and a treasurer no profiles. A table shows at most 500 members; search for the others.

A member can also [change its rules](rules-in-the-dashboard.md). Some figures can be half a minute old. Its URL can be shared, because the token stays in the
tab's session storage. It contacts no other host, so if its server is down, open another.
