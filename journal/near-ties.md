# Near-ties in the float64 replay

The convolutional benchmark was invalid on 4 of 89 seeds, although the system was right. Two inputs of a max-pool differed by less than
float32's error, so float64 selected the other position, and the gradient of one channel of one sample moved with it.

| Option | Result |
| --- | --- |
| A wider tolerance | Rejected. One near-tie changes a visit's gradient by up to 2.4%, and the tolerance is 0.01%. |
| Skip a step that has a near-tie | Rejected. Its other entries would go unchecked. |
| Take the selection from a float32 pass | Rejected. The compiled kernels round differently from eager PyTorch, so the replay would need the system's code. |
| **Try each outcome of each near-tie** | Built. A step that fails is replayed once more, with the outcome nearest to the committed model, under the same tolerances. |

A near-tie has three outcomes, because `amax` divides the gradient evenly if both inputs round to the same float32.

In 2,688 visits of 64 samples on the convolutional example, 4 gradients of the system differed from float64 by more than 1e-4 (5.9e-4 to
2.4e-2). Each matched one outcome within 3.6e-7: two the other position, and two the even division.

The replay reverses one near-tie per visit. It reverses none in the validation gradient, and does not treat a ReLU's input near zero as one.
