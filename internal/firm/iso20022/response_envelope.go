package iso20022

import "strings"

// responseEnvelope mirrors the envelope of a request, and refers to no large part of it.
type responseEnvelope struct {
	messageName    string
	root, document *element
	// idElements and timeElements repeat the header of the response, which is created later.
	idElements, timeElements []*element
}

func (e *Envelope) buildResponse(messageName string) responseEnvelope {
	response := responseEnvelope{messageName: messageName, document: newDocument(messageName, nil)}
	response.root = response.wrapDocument(e)
	return response
}

func (r *responseEnvelope) addID(name string) *element {
	r.idElements = append(r.idElements, &element{name: name})
	return r.idElements[len(r.idElements)-1]
}

func (r *responseEnvelope) addTime(name string) *element {
	r.timeElements = append(r.timeElements, &element{name: name})
	return r.timeElements[len(r.timeElements)-1]
}

func (r *responseEnvelope) encode(header Header, body *element) []byte {
	for _, id := range r.idElements {
		id.text = header.MessageID
	}
	for _, creationTime := range r.timeElements {
		creationTime.text = formatTime(header.CreationTime)
	}
	r.document.children = []*element{body}
	return encodeRoot(r.root)
}

func (r *responseEnvelope) wrapDocument(e *Envelope) *element {
	document := r.document
	if e.root == nil {
		return document
	}
	applicationHeader := r.buildHeader(e)
	if service := e.getFederalService(); service != "" {
		root := newElement(service+"Outgoing", newElement(service+"OutgoingMessage", newElement(service+"PaymentStatus", applicationHeader, document)))
		root.namespace = strings.Replace(e.root.namespace, ":incoming:", ":outgoing:", 1)
		return root
	}
	var mirrorWrapper func(wrapper *element) *element
	mirrorWrapper = func(wrapper *element) *element {
		mirrored := wrapper.withChildren()
		for _, child := range wrapper.children {
			switch {
			case child == e.header:
				mirrored.addChildren(applicationHeader)
			case child == e.document:
				mirrored.addChildren(document)
			case e.isTransportElement(wrapper, child):
				mirrored.addChildren(r.buildTransportElement(child))
			default:
				mirrored.addChildren(mirrorWrapper(child))
			}
		}
		return mirrored
	}
	return mirrorWrapper(e.root)
}

func (r *responseEnvelope) buildHeader(e *Envelope) *element {
	if e.header == nil || !headerNamespacePattern.MatchString(e.header.namespace) || e.hasLargeAddresses() {
		return nil
	}
	var copier elementCopier
	// A response has no variant for cover payments or for straight-through processing.
	service := strings.NewReplacer(".cov.", ".", ".stp.", ".").Replace(truncateText(e.header.getText("BizSvc"), MaxIDLength))
	return e.header.withChildren(
		copier.copyAs("Fr", e.header.findChild("To"), "HeaderParty"), copier.copyAs("To", e.header.findChild("Fr"), "HeaderParty"),
		r.addID("BizMsgIdr"), newText("MsgDefIdr", r.messageName), newText("BizSvc", service),
		copier.copyAs("MktPrctc", e.header.findChild("MktPrctc"), "MarketPractice"), r.addTime("CreDt"),
	)
}

// buildTransportElement returns the response's counterpart of request, or nil.
func (r *responseEnvelope) buildTransportElement(request *element) *element {
	buildAddress := func(name string, address *element) *element {
		return newElement(name, newText("DN", cloneID(address.getText("DN"))), newText("FullName/X1", cloneID(address.getText("FullName", "X1"))))
	}
	switch request.name {
	case "Revision":
		return newText(request.name, cloneID(request.getText()))
	case "Header":
		return newElement(request.name, newElement("Message", r.addID("SenderReference"), newText("MessageIdentifier", r.messageName), newText("Format", "MX"),
			buildAddress("Sender", request.findChild("Message", "Receiver")), buildAddress("Receiver", request.findChild("Message", "Sender"))))
	case "PyldDesc":
		return newElement(request.name, newElement("PyldData", r.addID("PyldIdr"), r.addTime("CreDtAndTm")), newText("PyldTp", "ISO20022"))
	}
	return nil
}
